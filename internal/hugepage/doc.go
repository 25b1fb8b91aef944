// Package hugepage requests transparent huge pages, which save a TLB miss on most
// random accesses to a large structure.
//
// In a virtual machine the first touch of a huge page can take 10 ms. They
// therefore suit memory that is small or reused, and not a cache that fills for
// minutes. See journal/tail-latency.md.
package hugepage
