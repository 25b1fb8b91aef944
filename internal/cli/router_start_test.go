package cli

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestRouterAndCommandsDeclineTheReadLeaseByDefault(t *testing.T) {
	var options routerOptions
	env, flags := &environment{}, pflag.NewFlagSet("router", pflag.ContinueOnError)
	options.addFlags(flags)
	require.True(t, env.clientConfig().DisableReadLease)
	require.True(t, options.newClientConfig(env).DisableReadLease)
	require.NoError(t, flags.Parse([]string{"--accept-read-lease"}))
	require.False(t, options.newClientConfig(env).DisableReadLease)
}
