"""TCP proxies that impose a scenario's rate caps, delays and cuts on peer traffic."""
