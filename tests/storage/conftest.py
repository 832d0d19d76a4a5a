import pytest

from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.cluster import connect_database
from tests.support.storage import BULLS, COWS, RanchDriver


@pytest.fixture(scope="module")
def module_database_url(create_database):
    return create_database()


@pytest.fixture
async def database_url(module_database_url):
    """Dropping the schema is faster than creating a database for each test."""
    async with connect_database(module_database_url) as connection:
        await connection.execute("DROP SCHEMA IF EXISTS cuesta, cuesta_2 CASCADE")
    return module_database_url


@pytest.fixture
async def open_database():
    """Provide a function that opens a Database, which is closed after the test."""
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


@pytest.fixture
def nodes(open_database, database_url, ranch):
    """Provide the ranch as four nodes reach it, so that only the database serializes their writes."""
    return [RanchDriver(open_database(database_url), ranch.id) for _ in range(4)]
