"""The frozen heuristics for protocol 1 and 2, whose reports have neither a tag nor a counter.

They infer the order of reports from frame counters, sessions and timestamps. A ranch's owner uses `tracker`,
and storage uses `escape_log`. Change them only for an unsafe result, and repeat the escape search afterwards.
"""
