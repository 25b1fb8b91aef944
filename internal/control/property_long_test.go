//go:build long

package control

import "testing"

func TestGuardUnderManyRandomFailuresAndCommands(t *testing.T) { checkGuardProperty(t, 2000) }
