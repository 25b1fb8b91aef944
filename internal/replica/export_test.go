package replica

const TickInterval = tickInterval
