from stepmark.cli.main import main

main()
