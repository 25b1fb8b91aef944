package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func isTestNode(name string) bool { return strings.HasPrefix(name, "node-") }

func TestParseNodeListAcceptsListsAndTables(t *testing.T) {
	for name, text := range map[string]string{
		"one per line":         "node-1\nnode-2\n",
		"CRLF and blank lines": "\r\n  node-1 \r\n\r\nnode-2",
		"CR and comments":      "# node-9\rnode-1 # replaced by node-8\rnode-2\r",
		"one line":             `"node-1", 'node-2';`,
		"one column":           "Hostname\nnode-1\nnode-2\n",
		"title and empty row":  "Retired in May;\nrack;Node name\nrack-1;node-1\n;\nrack-2;node-2\n",
		"nodes in two columns": "note,node,successor\n\"slow, old\",node-1,node-8\n,node-2,node-9\n",
		"ticket numbers":       "ticket,name\n#123,node-1\nOPS-4,node-2\n",
		"# inside fields":      "note,name\n\"disk #3 failed\",node-1\nslot #2,node-2 # last\n",
		"# in the header":      "#,ticket #,name\n1,a,node-1\n2,b,node-2\n",
		"comments in a table":  "name,rack\n# old, name\nnode-1,a\n#node-9,a\nnode-2,b\n",
		"field of two lines":   "name,note\nnode-1,\"swap with\nnode-9, later\"\n\nnode-2,3.5\" disk\n",
		"heading as a value":   "name,type\nnode-1,host\nnode-2,node\n",
		"repeated header":      "name\track\nnode-1\track-1\nname\track\nnode-2\track-2\n",
	} {
		actual, err := parseNodeList(text, isTestNode)
		require.NoError(t, err, name)
		require.Equal(t, []string{"node-1", "node-2"}, actual, name)
	}
}

func TestParseNodeListNamesTheFirstUnknownWord(t *testing.T) {
	for text, expected := range map[string]string{
		"node-1\r\nnod-2\r\nnod-3":        `line 2: the region has no node "nod-2"`,
		"ticket,name\n# OPS-4,node-1":     "line 2: the row of node-1 starts with #",
		"name,note\nnode-1,\"a\nnode-2,b": "line 2: a quoted field has no closing quote",
		"note,name\nafter,node-9,node-1":  "line 2: the row has 3 fields, expected 2",
		"note,name\n\nnode-1,":            "line 3: the row names a node, but not in column 2",
		"# OPS-4, hosts\nnode-1, node-2":  "line 2: the row names a node, but not in column 2",
		"name,x\nnod-9,host\nnode-2,host": `line 2: the region has no node "nod-9"`,
		"node-1,rack-1\n":                 `line 1: the region has no node "rack-1"`,
		"All except node-3\nname\nnode-1": `line 1: the region has no node "All"`,
		"name,rack\nnode-1,a\nTotal,1":    `line 3: the region has no node "Total"`,
	} {
		_, err := parseNodeList(text, isTestNode)
		require.ErrorContains(t, err, expected)
	}
}
