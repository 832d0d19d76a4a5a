"""The areas of releases across ranches. Until the staff end it, each is a hazard on every ranch's map.

They are not copied into `map_features`, so no ranch's lock delays them, and no farmer can delete them.
"""

# An expression over a row of `ranches`.
MAP_REVISION = """coalesce((
    SELECT md5(map_revision::text || string_agg(hazard_revision::text, '' ORDER BY release_id))::uuid
    FROM releases WHERE hazards NOTNULL
), map_revision)"""

SELECT_HAZARDS = """
    SELECT concat_ws('-', 'release', release_id, index) COLLATE "C" AS feature_id, name, geometry, release_id
    FROM releases, jsonb_array_elements(hazards) WITH ORDINALITY AS hazard (geometry, index)
    WHERE hazards NOTNULL ORDER BY release_id, index
"""
