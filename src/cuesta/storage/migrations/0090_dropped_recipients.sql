-- Release 0.3.0 accepted URLs of which Apprise drops a recipient. A placeholder makes a node read each URL
-- again, and show such a recipient as failing. See storage/notifications/recipients.py.
INSERT INTO recipients (ranch_id, destination_id, delivered_sequence)
SELECT ranch_id, destination_id, min(delivered_sequence)
FROM recipients JOIN destinations USING (ranch_id, destination_id) WHERE webhook_secret IS NULL
GROUP BY ranch_id, destination_id
ON CONFLICT DO NOTHING;
