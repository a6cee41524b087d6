package sheet

import (
	"fmt"
	"reflect"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestAFileTakesASmallMultipleOfItsSize(t *testing.T) {
	text := []byte("account,id,amount\n")
	for n := range 1000 {
		text = fmt.Appendf(text, "east/42,sale-%07d,100\n", n)
	}
	file, err := Read(text)
	if err != nil {
		t.Fatal(err)
	}
	if times := cap(file.Rows) * int(reflect.TypeFor[Row]().Size()) / len(text); times > 3 {
		err = fmt.Errorf("its rows alone take %d times the file's size", times)
	}
	known.Failure(t, "import-memory", err)
}
