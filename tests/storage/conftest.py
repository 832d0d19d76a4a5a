import pytest

from cuesta.storage.database import Database
from cuesta.storage.schema import migrate
from tests.support.storage import BULLS, COWS, RanchDriver


@pytest.fixture
async def open_database():
    """A function that opens a Database, which is closed after the test."""
    databases = []

    def open_url(url):
        databases.append(Database(url))
        return databases[-1]

    yield open_url
    for database in databases:
        await database.close()


@pytest.fixture
async def database(open_database, database_url):
    database = open_database(database_url)
    await migrate(database)
    return database


@pytest.fixture
async def ranch(database):
    return await RanchDriver(database, "north").create(cows=COWS, bulls=BULLS)
