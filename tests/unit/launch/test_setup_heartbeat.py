"""A launcher renews the heartbeat of a set-up only while it shows a status."""

from unittest.mock import Mock

from stepmark.launch import setup_heartbeat

URL = "s3://bucket/archive"


def test_launcher_that_shows_no_further_status_stops_the_renewals(monkeypatch):
    for name in ("open_external_directory", "write_setup_heartbeat", "delete_setup_heartbeat"):
        monkeypatch.setattr(setup_heartbeat, name, Mock())
    monkeypatch.setattr(setup_heartbeat.threading, "Thread", Mock())
    job = Mock(archive_destination=URL, failure_timeout=5.0)
    heartbeat = setup_heartbeat.SetupHeartbeat(Mock(job=job, machine=None), Mock())
    heartbeat.show_status(Mock(state="starting", archive=Mock(url=URL)))
    heartbeat._has_ended = Mock(wait=Mock(side_effect=[False, False, False, True, True]))
    heartbeat._write_periodically()
    setup_heartbeat.write_setup_heartbeat.assert_called_once()
    setup_heartbeat.delete_setup_heartbeat.assert_called_once()
