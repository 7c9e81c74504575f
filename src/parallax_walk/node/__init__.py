"""The node process: runs the engine on asyncio, sockets and disks."""
