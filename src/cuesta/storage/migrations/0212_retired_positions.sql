-- An emergency release recorded where retired collars had been taken.
UPDATE contacts SET (longitude, latitude) = (NULL, NULL) FROM collars c
WHERE c.dev_eui = contacts.dev_eui AND position_at > c.retired_at AND longitude IS NOT NULL;
