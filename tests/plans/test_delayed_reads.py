"""A read's time is not older than its data."""

from cuesta.storage.connection.database import Database


async def test_a_read_that_waited_for_the_database_shows_the_move_that_became_due(farmer, monkeypatch):
    await farmer.move("B", day=1)
    begin_read = Database.read

    def begin_late_read(*arguments, **keywords):
        farmer.set_day(2)
        return begin_read(*arguments, **keywords)

    monkeypatch.setattr(Database, "read", begin_late_read)
    assert await farmer.get_herd_plan() == ["B"]
