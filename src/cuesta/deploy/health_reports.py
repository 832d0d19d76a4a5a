"""What each database machine reports about itself, as the application_name of a session on the primary.

A report needs no disk and no etcd, and the backend nodes can read it without access to either.
"""

APPLICATION_PREFIX = "cuesta-health"

# `state_change` is the time of the last report. A machine that fails silently keeps its session for a while.
SELECT_HEALTH_REPORTS = f"""
    SELECT DISTINCT ON (fields[2]) fields[2] AS name, fields[3]::boolean AS is_etcd_healthy,
        fields[4]::bigint AS free_bytes, fields[5]::bigint AS size_bytes
    FROM pg_stat_activity, string_to_array(application_name, ' ') AS fields
    WHERE usename = 'postgres' AND fields[1] = '{APPLICATION_PREFIX}'
        AND state_change > clock_timestamp() - interval '10 s'
    ORDER BY fields[2], state_change DESC
"""


def format_health_report(name: str, is_etcd_healthy: bool, free_bytes: int, size_bytes: int) -> str:
    """PostgreSQL keeps 63 bytes of the result."""
    return f"{APPLICATION_PREFIX} {name} {is_etcd_healthy:d} {free_bytes} {size_bytes}"
