package web

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var backupAgeDesc = describe("backup_age_seconds", "How far the last time that the continuous backup can restore is behind the present. 0 if there is no such backup.")

// ShowBackupReach takes the last time that the continuous backup can restore, or zero if there is none.
func (s *Server) ShowBackupReach(reach time.Time) { s.backupReach.Store(&reach) }

func (s *Server) collectBackup(out chan<- prometheus.Metric) {
	var age time.Duration
	if reach := s.backupReach.Load(); reach != nil && !reach.IsZero() {
		age = time.Since(*reach)
	}
	out <- prometheus.MustNewConstMetric(backupAgeDesc, prometheus.GaugeValue, age.Seconds())
}
