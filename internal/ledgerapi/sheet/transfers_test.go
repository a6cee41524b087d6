package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func TestRowsOfTheKindTransferThatShareAnIDAreOnePayment(t *testing.T) {
	file, err := Read([]byte(`account,id,amount,kind,effective
east/1,a,-10,transfer,2025-03-31
east/1,b,5,post,2025/4/1
west/2,c,-1,transfer,
west/2,a,10,transfer,2025-03-31 00:00:00
east/1,c,1,transfer,
`))
	var got []string
	for _, p := range file.Payments {
		got = append(got, fmt.Sprint(p.Line, p.ID, p.Effective, p.Legs))
	}
	want := "2a2025-03-31 [{east/{00000001} -10 <nil>} {west/{00000002} 10 <nil>}]; 4c1970-01-01 [{west/{00000002} -1 <nil>} {east/{00000001} 1 <nil>}]"
	if err != nil || strings.Join(got, "; ") != want {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAPaymentOrADateThatIsInDoubtRefusesTheFile(t *testing.T) {
	for rows, want := range map[string]string{
		"east/1,a,-10,transfer,,\nwest/2,a,9,transfer,,":                      "add up to -1",
		"east/1,a,-10,transfer,,":                                             "not 1",
		"east/1,a,-10,transfer,2025-03-31,\nwest/2,a,10,transfer,2025-04-01,": "the same effective date",
		"east/1,a,-10,transfer,,x\nwest/2,a,10,transfer,,y":                   "the same effective date, time and data",
		"east/1,a,-10,capture,,\nwest/2,a,10,capture,,":                       "a leg from a statement",
		"east/1,a,1,post,03/04/2025,":                                         "its year first",
		"east/1,a,1,post,2025-03-31 23:30,":                                   "its year first",
		"east/1,a,1,post,2025-04-01T02:00:00+02:00,":                          "its year first",
		"east/1,a,1,post,1970-01-01,":                                         "after 1970-01-01",
	} {
		if _, err := Read([]byte("account,id,amount,kind,effective,data\n" + rows)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", rows, err)
		}
	}
}
