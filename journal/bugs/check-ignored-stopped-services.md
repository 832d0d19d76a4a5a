# `deploy check` passed while the maintenance service was stopped

An independent tester noticed this. Its first symptom would have been a missing base backup a day later.
The check now asks systemd for each unit of its own host. The test is
`test_stopped_maintenance_service_is_reported`.
