import pytest


@pytest.fixture
def two_groups(monkeypatch):
    """Divide a herd of 40 collars into two groups."""
    monkeypatch.setattr("cuesta.reconciler.groups.burst_layout._MEDIUM_MEMBER_COUNT", 30)
