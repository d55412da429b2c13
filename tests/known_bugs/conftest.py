def pytest_addoption(parser):
    parser.addoption("--expensive", action="store_true", help="also run the scripts that scripts.txt tags so")
