package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceFreesNoLocationOfALaggingStandby(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		stop := p.pair.follow()
		p.pair.putLocation(p.key, "replicated")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"shared"}, p.pair.collectSourceGarbage())
		require.Error(t, stop())

		p.pair.putLocation(p.key, "lost in the lag")
		backward := p.pair.reverse()
		backward.promoteSource()
		require.Empty(t, p.pair.collectSourceGarbage())
		backward.Overwrite = true
		backward.catchUp()
		require.Empty(t, p.pair.collectSourceGarbage())
	})
}
