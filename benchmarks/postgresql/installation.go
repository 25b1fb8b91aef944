package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

const (
	// minMajorVersion has "RETURNING old", with which a write records its garbage in one index lookup.
	minMajorVersion      = 18
	localPrefix          = ".tools/postgresql"
	localBinaryDirectory = localPrefix + "/bin"
	debianBinaryPattern  = "/usr/lib/postgresql/*/bin"
	// unprivilegedID is the user and group "nobody".
	unprivilegedID = 65534
)

// installation is the directory of PostgreSQL's programs.
type installation string

// findInstallation searches the default directories if requestedDirectory is empty.
func findInstallation(ctx context.Context, requestedDirectory string) (installation, error) {
	directories := []string{requestedDirectory}
	if requestedDirectory == "" {
		debianDirectories, _ := filepath.Glob(debianBinaryPattern) // The pattern is valid.
		directories = slices.Concat(
			[]string{localBinaryDirectory}, debianDirectories, filepath.SplitList(os.Getenv("PATH")))
	}
	var rejections string
	for _, directory := range directories {
		path, err := filepath.Abs(filepath.Join(directory, "postgres"))
		if err != nil {
			return "", err
		}
		if _, err := os.Stat(path); err != nil && requestedDirectory == "" {
			continue
		}
		candidate := installation(filepath.Dir(path))
		if err = candidate.checkVersion(ctx); err == nil {
			return candidate, nil
		}
		rejections += fmt.Sprintf("\n  %v", err)
	}
	return "", fmt.Errorf("found no usable PostgreSQL %[1]d or later%[2]s\n"+
		"Install the Debian package postgresql-%[1]d if your release has it, or run:\n"+
		"  micromamba create -y -p ./%[3]s -c conda-forge postgresql=%[1]d\n"+
		"-postgresql-dir selects another directory. If you are root, the user nobody must be able to read it",
		minMajorVersion, rejections, localPrefix)
}

func (i installation) checkVersion(ctx context.Context) error {
	output, err := i.runProgram(ctx, nil, "postgres", "--version")
	if err != nil {
		return err
	}
	var majorVersion int
	if _, err := fmt.Sscanf(output, "postgres (PostgreSQL) %d", &majorVersion); err != nil {
		return fmt.Errorf("parse the version %q of %s: %w", output, i, err)
	}
	if majorVersion < minMajorVersion {
		return fmt.Errorf("%s has version %d", i, majorVersion)
	}
	return nil
}

// formatCommand drops the privileges of root, as which PostgreSQL refuses to run.
func (i installation) formatCommand(program string, arguments ...string) []string {
	// The user of the command may be unable to read the working directory.
	command := []string{"env", "--chdir", "/"}
	if os.Geteuid() == 0 {
		id := strconv.Itoa(unprivilegedID)
		// A change of user clears the parent-death signal.
		command = append(command, "setpriv", "--reuid", id, "--regid", id, "--clear-groups", "--pdeathsig", "keep")
	}
	return slices.Concat(command, []string{filepath.Join(string(i), program)}, arguments)
}

func (i installation) runProgram(
	ctx context.Context, environment []string, program string, arguments ...string,
) (string, error) {
	words := i.formatCommand(program, arguments...)
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("run %s of %s: %w: %s", program, i, err, output)
	}
	return string(output), nil
}

// grantOwnership gives path to the user of formatCommand.
func grantOwnership(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	return os.Chown(path, unprivilegedID, unprivilegedID)
}
