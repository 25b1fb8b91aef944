package peerpb

import "time"

// ClientResultWindow is the period that ClientResults covers.
const ClientResultWindow = 10 * time.Second
