-- The capacity of each slow node, by address (cuesta.node.membership.capacities).
ALTER TABLE placement ADD COLUMN node_capacities jsonb NOT NULL DEFAULT '{}';
