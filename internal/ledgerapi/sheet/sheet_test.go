package sheet

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

func describe(f rowsOfFile) (text string) {
	for _, r := range f.Rows {
		text += fmt.Sprintf("%s %s %d %s %s|", r.Merchant.Name(), r.ID, r.Amount, r.Time.Format(time.DateTime), r.Data)
	}
	return text
}

func TestEveryWayOfSavingAFileGivesTheSamePosts(t *testing.T) {
	const plain = "account,id,amount,time,data\neast/1,a,1250,2027-01-05T10:00:00Z,Café\nwest/2,b,-30,,\"x y\"\n"
	const want = "east/1 a 1250 2027-01-05 10:00:00 Café|west/2 b -30 0001-01-01 00:00:00 x y|"
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(plain) }
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with(",", "\t"))
	for name, file := range map[string]string{
		"plain":                   plain,
		"Excel's CSV UTF-8":       "\ufeff" + with("\n", "\r\n"),
		"Excel's Unicode text":    utf16,
		"an old Mac":              with("\n", "\r"),
		"semicolons":              "sep=;\n" + with(",", ";"),
		"spaces":                  with(",", ", "),
		"a title and empty rows":  "Sales \"Q1\",,,,\nas of 01/02/2027,,,,\n,,,,\n" + plain + ",,,,\n  \n",
		"an ignored column":       with("data\n", "data,Note\n", "\n", ",n\n"),
		"an empty column":         with("\n", ",\n"),
		"capitals":                with("account,id", "Account,ID"),
		"another zone":            with("T10:00:00Z", " 15:30:00+05:30"),
		"a zone and no seconds":   with("T10:00:00Z", "T11:00+01:00"),
		"a space before the zone": with("T10:00:00Z", " 11:00:00.000 +0100"),
		"UTC by name":             with("T10:00:00Z", " 10:00:00 UTC"),
		"no zone":                 with("2027-01-05T10:00:00Z", "2027/1/5 10:00"),
		"a typographic minus":     with("-30", "\u221230"),
	} {
		if got, err := readRows([]byte(file), "NOTE"); err != nil || describe(got) != want {
			t.Errorf("%s: got %q, %v", name, describe(got), err)
		}
	}
}

func TestABadRowIsNamed(t *testing.T) {
	const start = "title\naccount,id,amount,time\neast/1,\"two\nlines\",5,\n"
	for file, want := range map[string]string{
		"":                                         "no column named account or id or amount",
		"account;id;sum\n":                         "no column named amount",
		"account,id,amount,Amount\n":               "two columns are named amount",
		"a/1,x,5\naccount,id,amount\n":             "line 1 looks like a post",
		start + "east/1,a,12.00,":                  `line 5: the amount "12.00"`,
		start + "east/1,a,\"1,250\",":              `line 5: the amount "1,250"`,
		start + "east/1,a,1.2E+11,":                `line 5: the amount "1.2E+11"`,
		start + "east/1,a,,":                       `line 5: the amount ""`,
		start + "east/1,a,9223372036854775808,":    "does not fit 64 bits",
		start + "east/1,a,1,250,2027-01-01":        "line 5: it has 5 cells",
		"account,id,amount,data\neast/1,a,1,250,":  "line 2: it has 5 cells",
		start + "east/1,a,12":                      "line 5: it has 3 cells",
		start + "east/1,a,1,01/02/2027":            `line 5: the time "01/02/2027"`,
		start + "east/1,a,1,1969-01-01":            "1970 to 9999",
		start + "east/1,1.23457E+15,1,":            "line 5: the ID",
		start + "east/1,,1,":                       "an ID has 1 to 128 bytes",
		start + "Total,,1,":                        `"Total" is not an account`,
		start + "east/1,\"two\nlines\",6,":         "line 5: line 3 has the same account",
		start + "east/1,\"open,1,\neast/1,b,1,":    "line 5: extraneous or missing",
		start + "east/1,caf\xe9,1,":                "line 5 is not in the UTF-8",
		start + "east/1,a,x,\neast/1,b,1,\n7,c,1,": "line 7:",
		start + "east/1,'2027-001,1,":              "line 5: the apostrophe or the quote marks may or may not belong",
		"account,date,time,id,amount,balance,currency,data,kind\neast/1,,,a,1,1,,,sale": `the kind "sale" is not`,
		"account,id,amount,type\neast/1,a,-1,DEBIT\neast/1,b,1,DEBIT":                   `line 1: the columns ["type"] are unknown`,
		"account,id,amount,Currency,currency\n":                                         "two columns are named currency",
		start + "east/1,#N/A,1,":                                                        "line 5: the ID",
		start + "east/1,#DIV/0!,1,":                                                     "line 5: the ID",
		start + "east/1,1.23457e+17,1,":                                                 "line 5: the ID",
		start + "east/1,1.23457E15,1,":                                                  "line 5: the ID",
		start + "east/1,\"inv-7  \",1,":                                                 "a space at one end",
		start + "east/1, inv-7,1,":                                                      "line 5: the ID",
		start + "east/1,1234567890123450,1,\neast/1,1234567890123450,1,":                "line 6: line 5 has the same account",
		"account,id,amount,Debit/Credit\n":                                              `the columns ["debit/credit"] are unknown`,
		"a\x00c\x00c\x00":                                                               "line 1 is not in the UTF-8",
	} {
		if got, err := readRows([]byte(file)); err == nil || !strings.Contains(err.Error(), want) || len(got.Rows) > 0 {
			t.Errorf("%q: got %q and %v, want an error with %q", file, describe(got), err, want)
		}
	}
}

func TestStrayQuoteMarksSwallowNoRow(t *testing.T) {
	for _, file := range []string{
		"account|id|amount|data\neast/1|a|1|\"Summer\neast/1|b|20|cable\neast/1|c|300|monitor 27\"\n",
		"account|id|amount|note\neast/1|a|1|\"\neast/1|b|20|\"\n",
		"data|account|id|amount\r\"Summer|east/1|a|1\r27\"|east/1|b|20\r",
		"account|id|amount\neast/1|\"a|1\neast/1|b\"|20\n",
	} {
		for _, separator := range []string{"\t", ",", ";"} {
			file := strings.ReplaceAll(file, "|", separator)
			if got, err := readRows([]byte(file), "note"); err == nil || !strings.HasPrefix(err.Error(), "line 2: a quote mark") {
				t.Errorf("%q: got %q and %v", file, describe(got), err)
			}
		}
	}
}

func TestDataIsPostedAsItWasWritten(t *testing.T) {
	for file, want := range map[string]string{
		"account,id,amount,data\r\neast/1,#1001,1,\" a\r\n\r\nb\rc\n\ufeffd\n\"\r\n": " a\r\n\r\nb\rc\n\ufeffd\n",
		"account,id,amount,data\neast/1,a,1,'2027-01-05\n":                           "'2027-01-05",
		"account,id,amount,data\neast/1,1e234567,1, a \n":                            " a ",
		"account, id, amount, data\neast/1, a , 1, \" a \"\n":                        " a ",
		"account, id, amount, data\neast/1, a , 1, a \n":                             "a",
		"account,id,amount,data\neast/1,a,1,\"1 High St, Leeds,\nUK\"\n":             "1 High St, Leeds,\nUK",
	} {
		if got, err := readRows([]byte(file)); err != nil || string(got.Rows[0].Data) != want {
			t.Errorf("%q: got %q and %v", file, describe(got), err)
		}
	}
}

func TestExportedTextStaysTextAndImportsAsItWas(t *testing.T) {
	for text, cell := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-x": "'-x", "@SUM(A1)": "'@SUM(A1)", "\u00a0=1": "'\u00a0=1", "\tx": "'\tx", "＝1": "'＝1", "'=1": "''=1",
		"007": "'007", "4111111111111111": "'4111111111111111", "1E+5": "'1E+5", "1009": "1009", "'tis": "'tis", "a=b": "a=b",
		"2027.10": "'2027.10", "1799438988.459722123": "'1799438988.459722123", "1-2": "'1-2", "MARCH1": "'MARCH1", "50%": "'50%", "9:30 pm": "'9:30 pm",
		"true": "'true", "#N/A": "'#N/A", "1.5e3": "'1.5e3", "sale-1": "sale-1", "market-1": "market-1",
	} {
		var file bytes.Buffer
		s, err := NewStatement(&file, ledger.Merchant{Region: "=east", Number: 1}, "EUR")
		if err != nil || s.Add(&api.LedgerEntry{Seq: 1, Id: text, Amount: -5, Balance: -5, Data: []byte(text), Date: "2027-01-05"}) != nil || s.Flush() != nil {
			t.Fatal("cannot write")
		}
		if want := fmt.Sprintf("\n'=east/1,1,2027-01-05,,%s,-5,-5,EUR,%[1]s,post,,\n", cell); !strings.HasSuffix(file.String(), want) {
			t.Errorf("%q was written as %q", text, &file)
		}
		if back, err := readRows(file.Bytes()); err != nil || back.Rows[0].ID != text || string(back.Rows[0].Data) != text || back.Rows[0].Merchant.Region != "=east" {
			t.Errorf("%q came back as %q, %v", text, describe(back), err)
		}
	}
	if got := textCell("=\x1b[2J\xff"); got != `"=\x1b[2J\xff"` {
		t.Errorf("bytes that are not text were written as %q", got)
	}
}

// Any text comes back as it was, and starts no formula whichever separator a spreadsheet expects.
func FuzzExport(f *testing.F) {
	for _, text := range []string{" a", "a ", "a\r\nb", "a\n\ufeffb", "\x01", "\xff", `"\x01"`, `"word"`, "x;=1+1", "x\t=1+1", "x\n=1+1;", "x\neast/1,b,2", "NULL"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		m := ledger.Merchant{Region: "east", Number: 1}
		if (ledger.Posting{ID: text}).Check(m) != nil {
			return
		}
		var file bytes.Buffer
		s, err := NewStatement(&file, m, "EUR")
		if err != nil || s.Add(&api.LedgerEntry{RawId: []byte(text), Data: []byte(text)}) != nil || s.Flush() != nil {
			t.Fatal("cannot write")
		}
		for cell := range strings.FieldsFuncSeq(file.String(), func(r rune) bool { return strings.ContainsRune(";\t\r\n", r) }) {
			if strings.HasPrefix(cell, "=") {
				t.Errorf("%q gives the formula %q", text, cell)
			}
		}
		if back, err := readRows(file.Bytes()); err != nil || back.Rows[0].ID != text || string(back.Rows[0].Data) != text {
			t.Errorf("%q came back as %q, %v", text, describe(back), err)
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("t\naccount;id;amount;time;data\neast/1;a;5;2027-01-05;\"x\n\"\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, _ := readRows(file)
		for _, row := range got.Rows {
			if err := row.Check(row.Merchant); err != nil || row.Line < 2 {
				t.Errorf("line %d was accepted: %v", row.Line, err)
			}
		}
	})
}

func TestOtherFilesMayHaveColumnsLikeAStatements(t *testing.T) {
	const file = "account,id,date,time,kind,amount,balance,currency,currency code\neast/1,a,,,sale,5,5,EUR,978\n"
	if got, err := readRows([]byte(file), "date", "kind", "balance"); err != nil || got.Rows[0].Currency != "EUR" {
		t.Errorf("got %q, %v", describe(got), err)
	}
	if got, err := readRows([]byte("account,id,amount,Currency Code\neast/1,a,5,JPY\n")); err != nil || got.Rows[0].Currency != "JPY" {
		t.Errorf("got %q, %v", describe(got), err)
	}
}

func TestOnlyAStatementsDataHasEscapes(t *testing.T) {
	for _, data := range []string{`"C:\reports\april"`, `" hello "`, "'-5 degrees' he said"} {
		got, err := readRows([]byte("account,id,amount,data\neast/1,a,5,\"" + strings.ReplaceAll(data, `"`, `""`) + `"`))
		if err != nil || string(got.Rows[0].Data) != data {
			t.Errorf("%s gave %s, %v", data, describe(got), err)
		}
	}
}

// The file may be a statement from release 0.3 without its column seq, or another program's.
func TestWhatMayBeAnOldStatementsEscapeIsRefused(t *testing.T) {
	const start = "account,date,time,balance,currency,amount,id,data\neast/1,2027-01-09,,5,EUR,5,"
	for _, cells := range []string{"'007,tea", "a,'+44 20", "a,'007", "a,'2027-001", `a,"""tea\x3b -10%"""`, `""" 77""",tea`, `a,""" 007-"""`, `"""\"" 77\""""",tea`} {
		if got, err := readRows([]byte(start+cells), "date", "balance"); err == nil || !strings.Contains(err.Error(), "may or may not") {
			t.Errorf("%s gave %s, %v", cells, describe(got), err)
		}
	}
	if got, err := readRows([]byte(start+"007,'tis"), "date", "balance"); err != nil || got.Rows[0].ID != "007" || string(got.Rows[0].Data) != "'tis" {
		t.Errorf("plain cells gave %s, %v", describe(got), err)
	}
}

func TestOnlyAStatementsIDLosesAnApostrophe(t *testing.T) {
	for _, id := range []string{"'007", "'=1", "''007", "'4111222233334444"} {
		if got, err := readRows([]byte("account,id,amount\neast/1," + id + ",9")); err == nil || !strings.Contains(err.Error(), "apostrophe") {
			t.Errorf("%s gave %s, %v", id, describe(got), err)
		}
	}
}

func TestNoNameOfAColumnAndNoEscapeChangesAnotherFilesPost(t *testing.T) {
	for file, refusal := range map[string]string{
		"account,id,amount,\"Fee, EUR\"\neast/1,a1 ,9,0":      "space at one end",
		"account,id,amount\neast/1,\"\"\"C:\\reports\"\"\",9": "may or may not",
		"account,id,amount\neast/1,\"\"\"a1 \"\"\",9":         "may or may not",
		"account,id,amount,Type\neast/1,a,9,D":                "are unknown",
		"account,id,amount,Type\neast/1,a,9,DBIT":             "are unknown",
	} {
		if got, err := readRows([]byte(file), "fee, eur"); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q gave %s, %v", file, describe(got), err)
		}
	}
}
