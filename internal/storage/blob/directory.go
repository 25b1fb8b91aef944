package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

const (
	// temporaryMarker follows the name of a blob while Put writes it.
	temporaryMarker = ".cellindex-partial-"
	// temporaryFileLifetime is the time without a write after which List removes such a file.
	temporaryFileLifetime = time.Hour
	maxDirectoryReadCount = 16
)

// ErrRootAbsent is wrapped by the error for a directory store whose root does not exist.
var ErrRootAbsent = errors.New("absent")

type directoryStore struct {
	// storeRoot is the directory that the URL names. root is that or a subdirectory.
	storeRoot, root string
}

func openDirectory(location *url.URL) (Store, error) {
	if location.Host != "" || !filepath.IsAbs(location.Path) || location.RawQuery != "" {
		return nil, fmt.Errorf("the URL is %q, expected an absolute path only, as in file:///mnt/backup", location)
	}
	root := filepath.Clean(location.Path)
	return directoryStore{root, root}, nil
}

func (s directoryStore) newTarget(path string) callTarget {
	return callTarget{s.storeRoot, filepath.Join(s.root, path)}
}

func (s directoryStore) Prepare(ctx context.Context) error {
	_, err := runInterruptibly(ctx, s.newTarget(""), func() (struct{}, error) {
		return struct{}{}, os.MkdirAll(s.root, 0o750)
	})
	return err
}

func (s directoryStore) OpenSubdirectory(name string) Store {
	return directoryStore{s.storeRoot, filepath.Join(s.root, name)}
}

func (s directoryStore) Close() {}

func (s directoryStore) Put(ctx context.Context, path string, content Content) error {
	_, err := runInterruptibly(ctx, s.newTarget(path), func() (struct{}, error) {
		return struct{}{}, s.writeFile(filepath.Join(s.root, path), content.newLimitedReader(ctx), content.Size)
	})
	return err
}

// checkRoot returns no fs.ErrNotExist, which would pass for the loss of one blob.
func (s directoryStore) checkRoot() error {
	_, err := os.Stat(s.root)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is %w: mount its file system, or create the directory to start anew",
			s.root, ErrRootAbsent)
	}
	return err
}

func (s directoryStore) writeFile(path string, content io.Reader, size int64) error {
	directory := filepath.Dir(path)
	if err := s.createDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+temporaryMarker)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, content, size)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return atomicfile.SyncDirectory(vfs.Default, directory)
}

// createDirectory durably creates directory and its parents below the root.
func (s directoryStore) createDirectory(directory string) error {
	if directory == s.root {
		return s.checkRoot()
	}
	if _, err := os.Stat(directory); err == nil {
		return nil
	}
	parent := filepath.Dir(directory)
	if err := s.createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDirectory(vfs.Default, parent)
}

func (s directoryStore) Get(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := runInterruptibly(ctx, s.newTarget(path), func() (*os.File, error) {
		file, err := os.Open(filepath.Join(s.root, path))
		if err != nil {
			return nil, cmp.Or(s.checkRoot(), err)
		}
		return file, nil
	})
	if err != nil {
		return nil, err
	}
	// Unlike a read of the file, one of the pipe ends with ctx.
	reader, writer := io.Pipe()
	go func() {
		done := make(chan struct{})
		defer context.AfterFunc(ctx, func() {
			abandonedCalls.trackCall(s.newTarget(path), done)
			writer.CloseWithError(ctx.Err())
		})()
		defer close(done)
		defer file.Close()
		_, err := io.Copy(writer, file)
		writer.CloseWithError(err)
	}()
	return reader, nil
}

func (s directoryStore) List(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	return runInterruptibly(ctx, s.newTarget(directory), func() ([]Entry, error) {
		return listFiles(s.readDirectory, filepath.Join(s.root, directory), startAfter)
	})
}

func (s directoryStore) ListTree(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	return runInterruptibly(ctx, s.newTarget(directory), func() ([]Entry, error) {
		return s.listTree(filepath.Join(s.root, directory), startAfter)
	})
}

// readDirectory omits the files that Put is writing.
func (s directoryStore) readDirectory(directory string) ([]fs.DirEntry, error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.checkRoot()
	}
	return slices.DeleteFunc(files, func(file fs.DirEntry) bool {
		isTemporary := strings.Contains(file.Name(), temporaryMarker)
		if isTemporary {
			removeIfAbandoned(filepath.Join(directory, file.Name()))
		}
		return isTemporary
	}), err
}

func (s directoryStore) listTree(directory, startAfter string) (page []Entry, _ error) {
	files, err := s.readDirectory(directory)
	names := listSortedNames(files)
	for i := 0; err == nil && i < len(names) && len(page) < PageSize; i++ {
		var entries []Entry
		name, path := names[i], filepath.Join(directory, names[i])
		switch rest, isResumed := strings.CutPrefix(startAfter, name); {
		case strings.HasSuffix(name, "/") && isResumed:
			entries, err = s.listTree(path, rest)
		case name <= startAfter:
		case strings.HasSuffix(name, "/"):
			entries, err = s.listTree(path, "")
		default:
			entries, err = appendEntry(nil, path, "")
		}
		for _, entry := range entries {
			page = append(page, Entry{name + entry.Name, entry.Size})
		}
	}
	return page[:min(len(page), PageSize)], err
}

// listSortedNames returns the names that files have as entries.
func listSortedNames(files []fs.DirEntry) (names []string) {
	for _, file := range files {
		if names = append(names, file.Name()); file.IsDir() {
			names[len(names)-1] += "/"
		}
	}
	slices.Sort(names)
	return names
}

// listFiles reads directory again if a file has vanished, because its writer can have replaced it with another name.
func listFiles(
	readDirectory func(string) ([]fs.DirEntry, error), directory, startAfter string,
) (page []Entry, _ error) {
	isVisited := map[string]bool{}
	for range maxDirectoryReadCount {
		files, err := readDirectory(directory)
		names, expectedCount := listSortedNames(files), len(page)
		for i := 0; err == nil && i < len(names) && len(page) < PageSize; i++ {
			if name := names[i]; name > startAfter && !isVisited[name] {
				isVisited[name], expectedCount = true, expectedCount+1
				page, err = appendEntry(page, filepath.Join(directory, name), name)
			}
		}
		if err != nil || len(page) == expectedCount || len(page) == PageSize {
			sortEntries(page)
			return page, err
		}
	}
	return nil, fmt.Errorf("list %s: its files are replaced faster than they are read", directory)
}

// appendEntry omits a file that was deleted after its directory was read.
func appendEntry(page []Entry, path, name string) ([]Entry, error) {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return page, nil
	case err != nil:
		return nil, err
	case info.IsDir():
		return append(page, Entry{Name: name}), nil
	default:
		return append(page, Entry{name, info.Size()}), nil
	}
}

func removeIfAbandoned(path string) {
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > temporaryFileLifetime {
		_ = os.Remove(path) // The next listing tries again.
	}
}

func (s directoryStore) Delete(ctx context.Context, path string) error {
	_, err := runInterruptibly(ctx, s.newTarget(path), func() (struct{}, error) {
		return struct{}{}, cmp.Or(s.checkRoot(), os.RemoveAll(filepath.Join(s.root, path)))
	})
	return err
}

func sortEntries(page []Entry) {
	slices.SortFunc(page, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
}
