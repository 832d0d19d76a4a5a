-- Where the gateway was when it last heard the ranch. The ranch is not shown where it has moved since.
ALTER TABLE gateway_links ADD last_location float8[];

UPDATE gateway_links l SET last_location = coalesce(g.location, g.reported_location)
FROM gateways g WHERE g.gateway_id = l.gateway_id AND l.last_seen_at >= g.last_seen_at - 900;
