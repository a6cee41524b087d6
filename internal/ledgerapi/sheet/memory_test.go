package sheet

import (
	"fmt"
	"slices"
	"testing"
)

// rowsOfFile is a File with all its rows unpacked, in the order of their lines.
type rowsOfFile struct {
	File
	Rows []Row
}

func readRows(text []byte, ignored ...string) (rowsOfFile, error) {
	file, err := Read(text, ignored...)
	var rows []Row
	for _, account := range file.Accounts {
		rows = slices.AppendSeq(rows, account.Rows())
	}
	slices.SortFunc(rows, func(a, b Row) int { return a.Line - b.Line })
	return rowsOfFile{file, rows}, err
}

func TestAFileTakesASmallMultipleOfItsSize(t *testing.T) {
	text := []byte("account,id,amount\n")
	for n := range 1000 {
		text = fmt.Appendf(text, "east/42,sale-%07d,100\n", n)
	}
	file, err := Read(text)
	if err != nil || file.RowCount != 1000 {
		t.Fatal(file.RowCount, err)
	}
	if size := cap(file.Accounts[0].packed); size > 2*len(text) {
		t.Errorf("the rows of %d bytes take %d", len(text), size)
	}
}
